#nullable enable
using System;

namespace Tenure
{
    /// <summary>A state, and its version: 0 for a new object, and one more for each acknowledged write.</summary>
    public readonly struct Snapshot
    {
        internal Snapshot(ulong version, byte[] state, ulong dueAtMs, string tag = "")
        {
            (Version, State, Tag) = (version, state, tag);
            DueAt = dueAtMs == 0 ? null : DateTimeOffset.FromUnixTimeMilliseconds((long)dueAtMs);
        }

        public ulong Version { get; }

        public byte[] State { get; }

        /// <summary>When the object falls due; null for never.</summary>
        public DateTimeOffset? DueAt { get; }

        /// <summary>Only from a look: names what was seen, for an update.</summary>
        public string Tag { get; }

        internal static Snapshot Of(Dispatcher _, in Native.Event done) =>
            new Snapshot(done.Version, done.State.ToArray(), done.DueAtMs, done.StateTag.ToText());
    }

    /// <summary>What an update made.</summary>
    public readonly struct Updated
    {
        private Updated(ulong version, string tag) => (Version, Tag) = (version, tag);

        public ulong Version { get; }

        public string Tag { get; }

        internal static Updated Of(Dispatcher _, in Native.Event done) => new Updated(done.Version, done.StateTag.ToText());
    }

    /// <summary>A letter in an inbox.</summary>
    public sealed class Letter
    {
        private Letter(in Native.Letter raw)
        {
            (Id, FromClass, FromId, Body) = (raw.Id, raw.FromClass.ToText(), raw.FromId.ToText(), raw.Body.ToArray());
            Returned = raw.Returned == ErrorCode.Ok ? null : raw.Returned;
        }

        public ulong Id { get; }

        /// <summary>The sender; empty for a post. Of a returned letter, the object that it was meant for.</summary>
        public string FromClass { get; }

        /// <inheritdoc cref="FromClass"/>
        public string FromId { get; }

        public byte[] Body { get; }

        /// <summary>Unless null, this object sent it, and it could not be delivered for this reason.</summary>
        public ErrorCode? Returned { get; }

        internal static unsafe Letter[] AllOf(Dispatcher _, in Native.Event done)
        {
            var letters = new Letter[(int)done.LetterCount];
            for (int i = 0; i < letters.Length; i++)
            {
                letters[i] = new Letter(done.Letters[i]);
            }
            return letters;
        }
    }

    /// <summary>A write that every replica has synced.</summary>
    public readonly struct Saved
    {
        internal Saved(ulong version, bool relaxed) => (Version, Relaxed) = (version, relaxed);

        public ulong Version { get; }

        /// <summary>Its replicas bend a <c>prefer</c> rule.</summary>
        public bool Relaxed { get; }
    }

    /// <summary>Why ownership ended unasked.</summary>
    public enum Loss
    {
        None,
        /// <summary>The session was not renewed within its lease.</summary>
        SessionEnded,
        ClientClosed,
        /// <summary>The cluster was cut off or retired.</summary>
        StandingEnded,
        /// <summary>By another client.</summary>
        Taken,
        /// <summary>By another claimant on this client.</summary>
        TakenHere,
        /// <summary>It gave way while a write was unsettled.</summary>
        WriteUnknown,
    }
}
