#nullable enable
using System;
using System.Text;

namespace Tenure
{
    /// <summary>Turns arguments into the library's, and refuses those that would change on the way.</summary>
    internal static class Arguments
    {
        private static readonly UTF8Encoding Strict = new UTF8Encoding(false, throwOnInvalidBytes: true);

        internal static byte[] Utf8(string text) => Strict.GetBytes(text);

        /// <summary>As a span, null would pass for an empty state, and wipe the object.</summary>
        internal static byte[] Given(byte[] bytes) => bytes ?? throw new ArgumentNullException(nameof(bytes));

        internal static byte[] Copy(byte[] bytes) => (byte[])Given(bytes).Clone();

        internal static byte[]? Terminated(string? text) =>
            text == null ? null
            : text.Contains('\0') ? throw new ArgumentException("An option has a NUL character; take it out.")
            : Utf8(text + '\0');

        /// <summary>A time that is not after 1970 has passed, and is not taken for never.</summary>
        internal static ulong DueMs(DateTimeOffset? when) =>
            when is DateTimeOffset time ? (ulong)Math.Max(1, time.ToUnixTimeMilliseconds()) : 0;

        /// <summary>The library reads 0 as its default, and refuses what is too long.</summary>
        internal static uint Milliseconds(TimeSpan time, uint least) =>
            time < TimeSpan.Zero ? throw new ArgumentOutOfRangeException(nameof(time), "A time may not be negative.")
            : (uint)Math.Clamp(Math.Ceiling(time.TotalMilliseconds), least, uint.MaxValue);
    }
}
