#nullable enable

namespace Tenure
{
    /// <summary>A state, and its version: 0 for a new object, and one more for each acknowledged write.</summary>
    public readonly struct Snapshot
    {
        internal Snapshot(ulong version, byte[] state) => (Version, State) = (version, state);

        public ulong Version { get; }

        public byte[] State { get; }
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
