#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;

namespace Tenure
{
    /// <summary>
    /// One object's next write, with the letters that it sends and consumes. All of that takes effect in one commit, or
    /// none of it does. It copies the arrays that it is given.
    /// </summary>
    public sealed class Save
    {
        private readonly byte[] state;
        private readonly List<Sending> sent = new List<Sending>();
        private readonly List<ulong> consumed = new List<ulong>();

        internal Save(Owned owned, byte[] state) =>
            (Owned, this.state) = (owned, Arguments.Copy(state));

        internal Owned Owned { get; }

        internal ulong DueAtMs { get; private set; } = Native.KeepDue;

        /// <summary>
        /// The letter arrives exactly once, or returns to this object's inbox. It waits a day for a receiver that is full
        /// or out of reach, unless another time is given.
        /// </summary>
        public Save Send(string className, string id, byte[] body, TimeSpan? returnAfter = null)
        {
            ulong waitMs = returnAfter is TimeSpan wait ? (ulong)Math.Max(1, wait.TotalMilliseconds) : 0;
            sent.Add(new Sending(Arguments.Utf8(className), Arguments.Utf8(id), Arguments.Copy(body), waitMs));
            return this;
        }

        /// <summary>Takes a letter out of the inbox. The state should have what it brought.</summary>
        public Save Consume(Letter letter)
        {
            consumed.Add(letter.Id);
            return this;
        }

        /// <summary>
        /// From then on <see cref="Client.ClaimDueAsync"/> gives the object out; null means never. Other writes keep the time.
        /// </summary>
        public Save DueAt(DateTimeOffset? when)
        {
            DueAtMs = Arguments.DueMs(when);
            return this;
        }

        public Save NotDue() => DueAt(null);

        /// <summary>As <see cref="Tenure.Owned.WriteAsync(byte[])"/>. A repeat needs the same letters too.</summary>
        public Task<Saved> WriteAsync() => Write(0);

        public Task<Saved> WriteAndReleaseAsync() => Write(Native.ThenRelease);

        internal unsafe Native.Part Pinned(Pins pins) => new Native.Part
        {
            Object = Owned.Handle,
            State = pins.Bytes(state),
            Send = pins.Of(sent.Select(letter => letter.Pinned(pins)).ToArray()),
            SendCount = (UIntPtr)sent.Count,
            Consume = pins.Of(consumed.ToArray()),
            ConsumeCount = (UIntPtr)consumed.Count,
        };

        private Task<Saved> Write(uint flags)
        {
            using var pins = new Pins();
            return Owned.Write(Pinned(pins), DueAtMs, flags);
        }

        private sealed class Sending
        {
            private readonly byte[] className, id, body;
            private readonly ulong returnAfterMs;

            internal Sending(byte[] className, byte[] id, byte[] body, ulong returnAfterMs) =>
                (this.className, this.id, this.body, this.returnAfterMs) = (className, id, body, returnAfterMs);

            internal Native.Outgoing Pinned(Pins pins) => new Native.Outgoing
            {
                ClassName = pins.Bytes(className),
                Id = pins.Bytes(id),
                Body = pins.Bytes(body),
                ReturnAfterMs = returnAfterMs,
            };
        }
    }
}
