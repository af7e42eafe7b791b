#nullable enable
using System;
using System.Runtime.InteropServices;

namespace Tenure
{
    /// <summary>Every failure but <see cref="Unknown"/> says that nothing was granted or saved.</summary>
    public enum ErrorCode
    {
        Ok,
        /// <summary>The call may have taken effect. See <see cref="Tenure.Owned.WriteAsync(byte[])"/>.</summary>
        Unknown,
        Owned,
        /// <summary>The object is no longer owned. Activate it again.</summary>
        StaleEpoch,
        WrongVersion,
        SessionExpired,
        NotFound,
        NotJoined,
        Unavailable,
        Stranded,
        Lost,
        RulesUnmet,
        Overloaded,
        TooLarge,
        Invalid,
        Forbidden,
        ChangePending,
        MixedChange,
        Conflict,
        /// <summary>An inbox or outbox has no room.</summary>
        Full,
        /// <summary>The receiver can no longer tell whether it has had this post.</summary>
        TooOld,
        /// <summary>The object has letters, which a delete would destroy.</summary>
        NotEmpty,
        /// <summary>The object or its client has been disposed of.</summary>
        BadHandle = 1001,
        Cancelled,
        Closed,
        Internal,
    }

    /// <summary>A call that failed. Treat a code that you do not know as a refusal.</summary>
    public sealed class TenureException : Exception
    {
        private TenureException(ErrorCode code, string message) : base($"{code}: {message}") => Code = code;

        public ErrorCode Code { get; }

        /// <summary>With <see cref="ErrorCode.Owned"/>; otherwise empty.</summary>
        public string OwnerLabel { get; private set; } = "";

        /// <inheritdoc cref="OwnerLabel"/>
        public string OwnerCluster { get; private set; } = "";

        /// <summary>When to try again, if the host said; otherwise zero.</summary>
        public TimeSpan RetryAfter { get; private set; }

        /// <summary>Of a call on several objects: the index of the one that it came from.</summary>
        public int Part { get; private set; }

        /// <summary>Why a function of the library has just failed on this thread.</summary>
        internal static TenureException Last(ErrorCode code) =>
            new TenureException(code, Marshal.PtrToStringUTF8(Native.LastError()));

        internal static TenureException Of(in Native.Event failed) =>
            new TenureException(failed.Code, failed.Message.ToText())
            {
                OwnerLabel = failed.OwnerLabel.ToText(),
                OwnerCluster = failed.OwnerCluster.ToText(),
                RetryAfter = TimeSpan.FromMilliseconds(failed.RetryAfterMs),
                Part = (int)failed.Part,
            };
    }
}
