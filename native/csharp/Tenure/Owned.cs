#nullable enable
using System;
using System.Threading.Tasks;

namespace Tenure
{
    /// <summary>
    /// One grant of one object. Its calls run in the order made, and any thread may make them. Dispose of every one,
    /// even if it is released or lost.
    /// </summary>
    public sealed unsafe class Owned : IDisposable
    {
        private readonly Dispatcher dispatcher;
        private readonly ulong handle;
        private readonly TaskCompletionSource<bool> wanted;
        private readonly TaskCompletionSource<Loss> lost;

        internal Owned(Dispatcher dispatcher, ulong handle)
        {
            (this.dispatcher, this.handle) = (dispatcher, handle);
            (wanted, lost) = (dispatcher.Notice<bool>(), dispatcher.Notice<Loss>());
            var info = Describe();
            (ClassName, Id, Epoch) = (info.ClassName.ToText(), info.Id.ToText(), info.Epoch);
            Created = (info.Flags & Native.Created) != 0;
        }

        public string ClassName { get; }

        public string Id { get; }

        /// <summary>Higher for every later grant: a fencing token for other systems.</summary>
        public ulong Epoch { get; }

        /// <summary>This activation created the object.</summary>
        public bool Created { get; }

        /// <summary>
        /// Turns false, for good, before anyone else can be granted the object, even straight after a pause or a
        /// collection. Ask before each act on the object.
        /// </summary>
        public bool IsOwned => Native.IsOwned(handle) != 0;

        /// <summary>Ends if someone waits for the object while it is owned. Save and release, within 2 s.</summary>
        public Task Wanted => wanted.Task;

        /// <summary>Ends if ownership ends unasked.</summary>
        public Task<Loss> Lost => lost.Task;

        /// <summary>A copy of the state as granted or last acknowledged, with no call to a host.</summary>
        public Snapshot Snapshot()
        {
            var info = Describe();
            return new Snapshot(info.Version, info.State.ToArray());
        }

        /// <summary>
        /// Saves a new state. After <see cref="ErrorCode.Unknown"/> the object is still owned. Writing the same bytes
        /// repeats that write, and success then means that it was saved, once. A refusal of the repeat says nothing of
        /// the first attempt.
        /// </summary>
        public Task<Saved> WriteAsync(ReadOnlySpan<byte> state) => Save(state, release: false);

        /// <summary>Saves a last state and lets go, in one commit. Ownership ends at once, however it fails.</summary>
        public Task<Saved> WriteAndReleaseAsync(ReadOnlySpan<byte> state) => Save(state, release: true);

        /// <summary>Asks the cluster, which also proves that the grant stands.</summary>
        public Task<Snapshot> ReadAsync()
        {
            var call = dispatcher.Expect((Dispatcher _, in Native.Event done) => new Snapshot(done.Version, done.State.ToArray()));
            return dispatcher.Started(call, Native.Read(handle, call.Tag));
        }

        /// <summary>Lets go. Ownership ends at once, and the calls before it still run.</summary>
        public Task ReleaseAsync()
        {
            var call = dispatcher.Expect();
            return dispatcher.Started(call, Native.Release(handle, call.Tag));
        }

        /// <summary>Deletes the object. Ownership ends at once, however it fails.</summary>
        public Task DeleteAsync()
        {
            var call = dispatcher.Expect();
            return dispatcher.Started(call, Native.Delete(handle, call.Tag));
        }

        /// <summary>Releases the object after its calls, if it is still owned. It does not wait.</summary>
        public void Dispose()
        {
            Native.Free(handle);
            dispatcher.Forget(handle);
        }

        internal void Hear(in Native.Event notice)
        {
            if (notice.Kind == Native.EventKind.Lost)
            {
                lost.TrySetResult(notice.Loss);
            }
            // A game that polls late is not asked to save what it no longer owns.
            else if (notice.Kind == Native.EventKind.Wanted && IsOwned)
            {
                wanted.TrySetResult(true);
            }
        }

        private Task<Saved> Save(ReadOnlySpan<byte> state, bool release)
        {
            var call = dispatcher.Expect((Dispatcher _, in Native.Event done) => new Saved(done.Version, (done.Flags & Native.Relaxed) != 0));
            fixed (byte* data = state)
            {
                var bytes = new Native.Bytes(data, state.Length);
                return dispatcher.Started(
                    call, release ? Native.WriteAndRelease(handle, bytes, call.Tag) : Native.Write(handle, bytes, call.Tag));
            }
        }

        private Native.ObjectInfo Describe()
        {
            var info = new Native.ObjectInfo { StructSize = (uint)sizeof(Native.ObjectInfo) };
            var code = Native.Describe(handle, ref info);
            return code == ErrorCode.Ok ? info : throw TenureException.Last(code);
        }
    }
}
