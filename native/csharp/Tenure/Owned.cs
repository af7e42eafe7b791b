#nullable enable
using System;
using System.Threading;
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
        private readonly TaskCompletionSource<bool> wanted, taking;
        private readonly TaskCompletionSource<Loss> lost;
        private readonly uint flags;
        private TaskCompletionSource<bool> mail;
        private volatile bool over;

        internal Owned(Dispatcher dispatcher, ulong handle)
        {
            (this.dispatcher, Handle) = (dispatcher, handle);
            (wanted, lost, mail) = (dispatcher.Notice<bool>(), dispatcher.Notice<Loss>(), dispatcher.Notice<bool>());
            taking = dispatcher.Notice<bool>();
            var info = Describe();
            (ClassName, Id, Epoch) = (info.ClassName.ToText(), info.Id.ToText(), info.Epoch);
            flags = info.Flags;
        }

        public string ClassName { get; }

        public string Id { get; }

        /// <summary>Higher for every later grant: a fencing token for other systems.</summary>
        public ulong Epoch { get; }

        /// <summary>This activation created the object.</summary>
        public bool Created => (flags & Native.Created) != 0;

        /// <summary>It came from another cluster for this activation.</summary>
        public bool Roamed => (flags & Native.Roamed) != 0;

        /// <summary>An owner or an earlier claimant was in the way.</summary>
        public bool Contended => (flags & Native.Contended) != 0;

        /// <summary>The last owner did not release it.</summary>
        public bool TakenOver => (flags & Native.TakenOver) != 0;

        /// <summary>
        /// Turns false, for good, before anyone else can be granted the object, even straight after a pause or a
        /// collection. Ask before each act on the object.
        /// </summary>
        public bool IsOwned => Native.IsOwned(Handle) != 0;

        /// <summary>
        /// Ends if someone claims the object. A mere wait may be ignored. It is cancelled when ownership ends.
        /// </summary>
        public Task Wanted => wanted.Task;

        /// <summary>The same, if the claim is a take or the cluster is retired. Save and release, within 2 s.</summary>
        public Task Taking => taking.Task;

        /// <summary>Ends if ownership ends unasked. It is cancelled when this is disposed of.</summary>
        public Task<Loss> Lost => lost.Task;

        /// <summary>
        /// Ends when the inbox may have a new letter, and an <see cref="InboxAsync"/> that succeeds begins the next wait.
        /// It is cancelled when ownership ends.
        /// </summary>
        public Task Mail => Volatile.Read(ref mail).Task;

        internal ulong Handle { get; }

        /// <summary>A copy of the state as granted or last acknowledged, with no call to a host.</summary>
        public Snapshot Snapshot()
        {
            var info = Describe();
            return new Snapshot(info.Version, info.State.ToArray(), info.DueAtMs);
        }

        /// <summary>
        /// Saves a new state. After <see cref="ErrorCode.Unknown"/> the object is still owned. Writing the same bytes
        /// repeats that write, and success then means that it was saved, once. A refusal of the repeat says nothing of
        /// the first attempt.
        /// </summary>
        public Task<Saved> WriteAsync(ReadOnlySpan<byte> state) => Write(state, 0);

        /// <inheritdoc cref="WriteAsync(ReadOnlySpan{byte})"/>
        public Task<Saved> WriteAsync(byte[] state) => Write(Arguments.Given(state), 0);

        /// <summary>Saves a last state and lets go, in one commit. Ownership ends at once, however it fails.</summary>
        public Task<Saved> WriteAndReleaseAsync(ReadOnlySpan<byte> state) => Write(state, Native.ThenRelease);

        /// <inheritdoc cref="WriteAndReleaseAsync(ReadOnlySpan{byte})"/>
        public Task<Saved> WriteAndReleaseAsync(byte[] state) => Write(Arguments.Given(state), Native.ThenRelease);

        /// <summary>Begins a write that has letters or a due time, or is part of <see cref="Client.WriteAllAsync"/>.</summary>
        public Save Saving(byte[] state) => new Save(this, state);

        /// <summary>The letters that no saved write has consumed, in no order.</summary>
        public Task<Letter[]> InboxAsync()
        {
            var heard = Volatile.Read(ref mail);
            if (heard.Task.IsCompleted)
            {
                Interlocked.CompareExchange(ref mail, dispatcher.Notice<bool>(), heard);
                if (over)
                {
                    EndNotices();
                }
            }
            var call = dispatcher.Expect<Letter[]>(Letter.AllOf);
            call.Failing = HearOfMail;
            return dispatcher.Started(call, Native.Inbox(Handle, call.Tag));
        }

        /// <summary>Asks the cluster, which also proves that the grant stands.</summary>
        public Task<Snapshot> ReadAsync()
        {
            var call = dispatcher.Expect<Snapshot>(Tenure.Snapshot.Of);
            return dispatcher.Started(call, Native.Read(Handle, call.Tag));
        }

        /// <summary>Lets go. Ownership ends at once, and the calls before it still run.</summary>
        public Task ReleaseAsync()
        {
            var call = dispatcher.Expect();
            return Parting(dispatcher.Started(call, Native.Release(Handle, call.Tag)));
        }

        /// <summary>Deletes the object, unless it has letters. Ownership ends at once, however it fails.</summary>
        public Task DeleteAsync()
        {
            var call = dispatcher.Expect();
            return Parting(dispatcher.Started(call, Native.Delete(Handle, call.Tag)));
        }

        /// <summary>The same, and destroys the letters in its inbox or on their way there.</summary>
        public Task DeleteWithLettersAsync()
        {
            var call = dispatcher.Expect();
            return Parting(dispatcher.Started(call, Native.DeleteWithLetters(Handle, call.Tag)));
        }

        /// <summary>Releases the object after its calls, if it is still owned. It does not wait.</summary>
        public void Dispose()
        {
            Native.Free(Handle);
            dispatcher.Forget(Handle);
            EndNotices();
            lost.TrySetCanceled();
        }

        internal void Hear(in Native.Event notice)
        {
            if (notice.Kind == Native.EventKind.Lost)
            {
                lost.TrySetResult(notice.Loss);
                EndNotices();
            }
            // A game that polls late is not asked to save what it no longer owns.
            else if (notice.Kind is Native.EventKind.Wanted or Native.EventKind.Taking && IsOwned)
            {
                (notice.Kind == Native.EventKind.Taking ? taking : wanted).TrySetResult(true);
            }
            else if (notice.Kind == Native.EventKind.Mail)
            {
                HearOfMail();
            }
        }

        internal Task<Saved> Write(Native.Part part, ulong dueAtMs, uint how)
        {
            var call = dispatcher.Expect((Dispatcher _, in Native.Event done) => new Saved(done.Version, (done.Flags & Native.Relaxed) != 0));
            var write = dispatcher.Started(call, Native.Save(&part, &dueAtMs, (UIntPtr)1, how, call.Tag));
            return how == Native.ThenRelease ? Parting(write) : write;
        }

        internal bool IsOf(Dispatcher clients) => dispatcher == clients;

        private Task<Saved> Write(ReadOnlySpan<byte> state, uint how)
        {
            fixed (byte* data = state)
            {
                return Write(new Native.Part { Object = Handle, State = new Native.Bytes(data, state.Length) }, Native.KeepDue, how);
            }
        }

        private void HearOfMail()
        {
            if (IsOwned)
            {
                Volatile.Read(ref mail).TrySetResult(true);
            }
        }

        private Task<T> Parting<T>(Task<T> call)
        {
            EndNotices();
            return call;
        }

        private void EndNotices()
        {
            over = true;
            Interlocked.MemoryBarrier();
            wanted.TrySetCanceled();
            taking.TrySetCanceled();
            Volatile.Read(ref mail).TrySetCanceled();
        }

        private Native.ObjectInfo Describe()
        {
            var info = new Native.ObjectInfo { StructSize = (uint)sizeof(Native.ObjectInfo) };
            var code = Native.Describe(Handle, ref info);
            return code == ErrorCode.Ok ? info : throw TenureException.Last(code);
        }
    }
}
