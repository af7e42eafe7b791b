#nullable enable
using System;
using System.Buffers;
using System.Collections.Generic;

namespace Tenure
{
    /// <summary>Keeps arrays where they are while the library copies them.</summary>
    internal sealed unsafe class Pins : IDisposable
    {
        private readonly List<MemoryHandle> pinned = new List<MemoryHandle>();

        public void Dispose() => pinned.ForEach(pin => pin.Dispose());

        internal T* Of<T>(T[] items) where T : unmanaged
        {
            var pin = items.AsMemory().Pin();
            pinned.Add(pin);
            return (T*)pin.Pointer;
        }

        internal Native.Bytes Bytes(byte[] bytes) => new Native.Bytes(Of(bytes), bytes.Length);

        internal Native.Bytes Text(string text) => Bytes(Arguments.Utf8(text));
    }
}
