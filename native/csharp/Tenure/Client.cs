#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Tenure
{
    /// <summary>
    /// A link to one cluster; one is enough for a game server. Its lease is renewed on a native thread, which neither a
    /// long frame nor a collection holds up. Any thread may make calls. One that fails ends its task with a
    /// <see cref="TenureException"/>.
    /// </summary>
    public sealed unsafe class Client : IDisposable, IAsyncDisposable
    {
        private const uint LongPollMs = 60_000;

        private readonly Dispatcher dispatcher;
        private readonly ulong handle;
        private readonly bool polled;
        private readonly TimeSpan timeout;
        private readonly TaskCompletionSource<bool> ended;

        // One thread takes events at a time, so that an object is known before its notices come. The game's code
        // runs outside it, since that may wait for another thread to dispose of the client, as Environment.Exit does.
        private readonly object polling = new object();

        /// <summary>Throws if the options are bad. It does not wait for a host.</summary>
        public Client(Options options)
        {
            (polled, timeout) = (options.Polled, options.Timeout);
            dispatcher = new Dispatcher(polled);
            ended = dispatcher.Notice<bool>();
            var call = dispatcher.Expect();
            fixed (byte* hosts = Arguments.Terminated(options.Hosts), group = Arguments.Terminated(options.Group),
                label = Arguments.Terminated(options.Label), tlsFile = Arguments.Terminated(options.TlsFile))
            {
                var raw = new Native.Options
                {
                    StructSize = (uint)sizeof(Native.Options),
                    TimeoutMs = Arguments.Milliseconds(options.Timeout, 1),
                    Hosts = hosts,
                    Group = group,
                    Label = label,
                    TlsFile = tlsFile,
                };
                var code = Native.Connect(raw, call.Tag, out handle);
                Connected = code == ErrorCode.Ok ? call.Task : throw TenureException.Last(code);
            }
            if (!polled)
            {
                new Thread(PollToTheEnd) { Name = "tenure-events", IsBackground = true }.Start();
            }
        }

        /// <summary>
        /// Ends when the first session is open, or fails after the timeout. Calls need not wait for it, and the client
        /// goes on trying.
        /// </summary>
        public Task Connected { get; }

        /// <summary>
        /// Becomes the owner of an object. If the token cancels the task, any grant is released; the object may still
        /// have been created.
        /// </summary>
        public Task<Owned> ActivateAsync(string className, string id, Claim claim = default, CancellationToken cancel = default)
        {
            byte[] type = Arguments.Utf8(className), name = Arguments.Utf8(id);
            if (cancel.IsCancellationRequested)
            {
                return Task.FromCanceled<Owned>(cancel);
            }
            var call = ExpectGrant();
            fixed (byte* typeAt = type, nameAt = name)
            {
                var code = Native.Activate(
                    handle, new Native.Bytes(typeAt, type.Length), new Native.Bytes(nameAt, name.Length), claim.Raw, call.Tag);
                return Claimed(call, code, cancel);
            }
        }

        /// <summary>
        /// Becomes the owner of 1 to 100 objects, of any classes, or of none. Rivals for the same objects neither split
        /// them nor deadlock. The claim's patience is for the whole call. A creation, move or eviction on the way is
        /// not undone, so know a new object by its version, 0.
        /// </summary>
        public Task<OwnedSet> ActivateTogetherAsync(
            IEnumerable<(string ClassName, string Id)> names, Claim claim = default, CancellationToken cancel = default)
        {
            using var pins = new Pins();
            var raw = names.Select(name => new Native.Name { ClassName = pins.Text(name.ClassName), Id = pins.Text(name.Id) }).ToArray();
            if (cancel.IsCancellationRequested)
            {
                return Task.FromCanceled<OwnedSet>(cancel);
            }
            var call = dispatcher.Expect<OwnedSet>(OwnedSet.Of);
            return Claimed(call, Native.ActivateTogether(handle, pins.Of(raw), (UIntPtr)raw.Length, claim.Raw, call.Tag), cancel);
        }

        /// <summary>
        /// Activates a party side by side, so that it takes as long as the slowest. Some may be refused. If the task
        /// fails or is cancelled, every grant is released.
        /// </summary>
        public Task<Party> ActivateAllAsync(
            string className, IEnumerable<string> ids, Claim claim = default, CancellationToken cancel = default) =>
            Party.Muster(ids, id => ActivateAsync(className, id, claim, cancel), polled);

        /// <summary>
        /// Creates and owns an object under an id that Tenure chooses. A state is saved as version 1 in the same commit.
        /// If the token cancels the task, the object is deleted.
        /// </summary>
        public Task<Owned> MintAsync(string className, byte[]? state = null, CancellationToken cancel = default) =>
            MintAsync(className, state, null, cancel);

        /// <summary>The same, with a due time.</summary>
        public Task<Owned> MintAsync(string className, byte[]? state, DateTimeOffset? dueAt, CancellationToken cancel = default)
        {
            byte[] type = Arguments.Utf8(className);
            if (cancel.IsCancellationRequested)
            {
                return Task.FromCanceled<Owned>(cancel);
            }
            var call = ExpectGrant();
            fixed (byte* typeAt = type, stateAt = state)
            {
                var first = new Native.Bytes(stateAt, state?.Length ?? 0);
                var code = Native.Mint(
                    handle, new Native.Bytes(typeAt, type.Length), state == null ? null : &first, Arguments.DueMs(dueAt), call.Tag);
                return Claimed(call, code, cancel);
            }
        }

        /// <summary>
        /// Becomes the owner of an object of this cluster whose due time has come, and which has no owner; or gives null
        /// after the wait. An object stays due, and is given out again, until it is deleted or a write changes its time.
        /// </summary>
        public Task<Owned?> ClaimDueAsync(string className, TimeSpan wait, CancellationToken cancel = default)
        {
            using var pins = new Pins();
            var (type, waitMs) = (pins.Text(className), Arguments.Milliseconds(wait, 0));
            if (cancel.IsCancellationRequested)
            {
                return Task.FromCanceled<Owned?>(cancel);
            }
            var call = dispatcher.Expect((Dispatcher owner, in Native.Event done) => done.Object == 0 ? null : owner.Own(done.Object));
            return Claimed(call, Native.ClaimDue(handle, type, waitMs, call.Tag), cancel);
        }

        /// <summary>
        /// Says that this server will soon make this claim, so that the object is brought to its cluster. False if the
        /// cluster turned it away.
        /// </summary>
        public Task<bool> PrefetchAsync(string className, string id, Claim claim = default)
        {
            byte[] type = Arguments.Utf8(className), name = Arguments.Utf8(id);
            var call = dispatcher.Expect((Dispatcher _, in Native.Event done) => (done.Flags & Native.Accepted) != 0);
            fixed (byte* typeAt = type, nameAt = name)
            {
                var code = Native.Prefetch(
                    handle, new Native.Bytes(typeAt, type.Length), new Native.Bytes(nameAt, name.Length),
                    claim.Raw.Flags & Native.Create, call.Tag);
                return dispatcher.Started(call, code);
            }
        }

        /// <summary>
        /// Saves two to eight of this client's objects, all or none. They may consume letters, but send none. After
        /// <see cref="ErrorCode.Unknown"/> all are given up, and activating them again shows what was saved.
        /// </summary>
        public Task WriteAllAsync(params Save[] saves)
        {
            if (saves.Length < 2)
            {
                throw new ArgumentException("An atomic write names two objects or more; write one by itself.");
            }
            if (!Array.TrueForAll(saves, save => save.Owned.IsOf(dispatcher)))
            {
                throw new ArgumentException("One client must own all objects of an atomic write; send a letter to any other.");
            }
            using var pins = new Pins();
            var parts = pins.Of(Array.ConvertAll(saves, save => save.Pinned(pins)));
            var times = pins.Of(Array.ConvertAll(saves, save => save.DueAtMs));
            var call = dispatcher.Expect();
            return dispatcher.Started(call, Native.Save(parts, times, (UIntPtr)saves.Length, 0, call.Tag));
        }

        /// <summary>
        /// Puts a letter in the inbox of an object that this client need not own. It is safe to repeat with the same key
        /// and time, from any process, and then gives false. The time is when the key was made.
        /// </summary>
        public Task<bool> PostAsync(string className, string id, string key, DateTimeOffset issuedAt, byte[] body)
        {
            using var pins = new Pins();
            var (type, name, once, letter) = (pins.Text(className), pins.Text(id), pins.Text(key), pins.Bytes(Arguments.Given(body)));
            var call = dispatcher.Expect((Dispatcher _, in Native.Event done) => (done.Flags & Native.Repeat) == 0);
            return dispatcher.Started(call, Native.Post(handle, type, name, once, (ulong)issuedAt.ToUnixTimeMilliseconds(), letter, call.Tag));
        }

        /// <summary>An object's last saved state. It is neither owned, moved nor disturbed.</summary>
        public Task<Snapshot> LookAsync(string className, string id)
        {
            using var pins = new Pins();
            var (type, name) = (pins.Text(className), pins.Text(id));
            var call = dispatcher.Expect<Snapshot>(Snapshot.Of);
            return dispatcher.Started(call, Native.Look(handle, type, name, call.Tag));
        }

        /// <summary>
        /// Changes an object that has no owner, where it lies. The function runs again after each conflict until the
        /// timeout, so it must do nothing else. After <see cref="ErrorCode.Unknown"/> its last result may have been
        /// saved. If the token cancels the task, nothing was.
        /// </summary>
        public Task<Updated> UpdateAsync(string className, string id, Func<byte[], byte[]> change, CancellationToken cancel = default) =>
            UpdateLoop.Run(this, className, id, change, timeout, polled, cancel);

        /// <summary>
        /// The same in one try, with the tag of a look or of the update before. <see cref="ErrorCode.Conflict"/> says
        /// that the object was changed, activated or moved since then.
        /// </summary>
        public Task<Updated> UpdateAsync(string className, string id, string tag, byte[] state) =>
            Update(className, id, tag, state, Native.KeepDue);

        /// <summary>The same, with a new due time; null means never.</summary>
        public Task<Updated> UpdateAsync(string className, string id, string tag, byte[] state, DateTimeOffset? dueAt) =>
            Update(className, id, tag, state, Arguments.DueMs(dueAt));

        /// <summary>
        /// With <see cref="Options.Polled"/>: ends the tasks that are due, waiting up to <paramref name="wait"/> for the
        /// first. A game loop does not wait. False once the client is closed and all have ended.
        /// </summary>
        public bool Poll(TimeSpan wait = default)
        {
            if (!polled)
            {
                throw new InvalidOperationException("This client polls by itself. Set Options.Polled to poll it.");
            }
            // .NET resumes only a task's first awaiter in place, and would send the others to the thread pool.
            var context = SynchronizationContext.Current ?? throw new InvalidOperationException(
                "This thread has no SynchronizationContext, so awaits could go on beside its loop. Put " +
                "`using var loop = new LoopContext();` before the loop's first await.");
            var loop = context as LoopContext;
            bool open = TakeEvents(loop?.RunDue() == true ? 0 : Arguments.Milliseconds(wait, 0));
            loop?.RunDue();
            return open;
        }

        /// <summary>
        /// Ends all ownership at once, and the session after the writes under way: within the timeout and 2 s. Every
        /// task ends first, so a polled client must still be polled.
        /// </summary>
        public ValueTask DisposeAsync()
        {
            // No call has the tag 0. If the client is closing already, that is what was asked for.
            Native.Close(handle, 0);
            return new ValueTask(ended.Task);
        }

        /// <summary>The same, but it blocks, and polls if need be.</summary>
        public void Dispose()
        {
            var closing = DisposeAsync().AsTask();
            if (polled)
            {
                PollToTheEnd();
                (SynchronizationContext.Current as LoopContext)?.RunDue();
            }
            closing.Wait();
        }

        private Task<Updated> Update(string className, string id, string tag, byte[] state, ulong dueAtMs)
        {
            using var pins = new Pins();
            var (type, name, seen, next) = (pins.Text(className), pins.Text(id), pins.Text(tag), pins.Bytes(Arguments.Given(state)));
            var call = dispatcher.Expect<Updated>(Updated.Of);
            return dispatcher.Started(call, Native.Update(handle, type, name, seen, next, dueAtMs, call.Tag));
        }

        private Dispatcher.Call<Owned> ExpectGrant() =>
            dispatcher.Expect((Dispatcher owner, in Native.Event done) => owner.Own(done.Object));

        private Task<T> Claimed<T>(Dispatcher.Call<T> call, ErrorCode code, CancellationToken cancel)
        {
            var claim = dispatcher.Started(call, code);
            if (cancel.CanBeCanceled)
            {
                CancelBy(call, cancel);
            }
            return claim;
        }

        private void CancelBy<T>(Dispatcher.Call<T> call, CancellationToken cancel)
        {
            var registration = cancel.Register(() => Native.Cancel(handle, call.Tag));
            call.Task.ContinueWith(_ => registration.Dispose(), TaskScheduler.Default);
        }

        private void PollToTheEnd()
        {
            while (TakeEvents(LongPollMs))
            {
            }
        }

        private bool TakeEvents(uint waitMs)
        {
            // It stops at a call that was made meanwhile, or a chain of calls could hold up the frame.
            ulong lastTag = dispatcher.LastTag;
            var next = new Native.Event { StructSize = (uint)sizeof(Native.Event) };
            bool open;
            do
            {
                Action? ending;
                lock (polling)
                {
                    open = Native.Poll(handle, waitMs, ref next) == ErrorCode.Ok;
                    ending = open ? dispatcher.Receive(next) : End;
                }
                ending?.Invoke();
                waitMs = 0;
            }
            while (open && next.Kind != Native.EventKind.None && next.Tag <= lastTag);
            return open;
        }

        private void End()
        {
            // Every poller comes here, and none may go on while another is still stopping the library's thread.
            lock (polling)
            {
                Native.Destroy(handle, 0);
            }
            dispatcher.End();
            ended.TrySetResult(true);
        }
    }
}
