#nullable enable
using System;

namespace Tenure
{
    /// <summary>What an activation does if the object has an owner, is absent or is lost.</summary>
    public readonly struct Claim
    {
        private readonly int ifOwned;
        private readonly uint flags;
        private readonly uint waitMs;

        private Claim(int ifOwned, uint flags, uint waitMs) =>
            (this.ifOwned, this.flags, this.waitMs) = (ifOwned, flags, waitMs);

        /// <summary>Fails with <see cref="ErrorCode.Owned"/>.</summary>
        public static Claim Fail => default;

        /// <summary>Queues, and the owner is told that the object is wanted.</summary>
        public static Claim Wait => new Claim(1, 0, 0);

        /// <summary>Gives the owner 2 s to save and release, then revokes its grant.</summary>
        public static Claim Take => new Claim(2, 0, 0);

        /// <summary>Creates an absent object, which is otherwise <see cref="ErrorCode.NotFound"/>.</summary>
        public Claim OrCreate() => new Claim(ifOwned, flags | Native.Create, waitMs);

        /// <summary>Starts an object again, empty, which is otherwise <see cref="ErrorCode.Lost"/>.</summary>
        public Claim AcceptingLoss() => new Claim(ifOwned, flags | Native.AcceptLoss, waitMs);

        /// <summary>The longest wait for an owner: 30 s unless given, and a minute at most.</summary>
        public Claim WaitingUpTo(TimeSpan wait) => new Claim(ifOwned, flags, Arguments.Milliseconds(wait, 1));

        internal unsafe Native.Claim Raw =>
            new Native.Claim { StructSize = (uint)sizeof(Native.Claim), IfOwned = ifOwned, Flags = flags, WaitMs = waitMs };
    }
}
