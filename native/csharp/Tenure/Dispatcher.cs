#nullable enable
using System;
using System.Collections.Concurrent;
using System.Threading;
using System.Threading.Tasks;

namespace Tenure
{
    /// <summary>Leads each event of one client to its task.</summary>
    internal sealed class Dispatcher
    {
        private readonly ConcurrentDictionary<ulong, ICall> calls = new ConcurrentDictionary<ulong, ICall>();
        private readonly ConcurrentDictionary<ulong, Owned> objects = new ConcurrentDictionary<ulong, Owned>();
        private readonly TaskCreationOptions continuations;
        private long lastTag;

        internal Dispatcher(bool polled) =>
            continuations = polled ? TaskCreationOptions.None : TaskCreationOptions.RunContinuationsAsynchronously;

        /// <summary>Copies what it needs: an event's bytes last only until the next poll.</summary>
        internal delegate T ValueOf<T>(Dispatcher dispatcher, in Native.Event done);

        internal interface ICall
        {
            Action Ending(Dispatcher dispatcher, in Native.Event done);
        }

        internal ulong LastTag => (ulong)Interlocked.Read(ref lastTag);

        /// <summary>A call is expected before it starts, since another thread may poll its end at once.</summary>
        internal Call<T> Expect<T>(ValueOf<T> valueOf)
        {
            var call = new Call<T>((ulong)Interlocked.Increment(ref lastTag), valueOf, continuations);
            calls[call.Tag] = call;
            return call;
        }

        internal Call<bool> Expect() => Expect((Dispatcher _, in Native.Event done) => true);

        /// <summary>Takes what the function that was to start the call has just returned.</summary>
        internal Task<T> Started<T>(Call<T> call, ErrorCode code)
        {
            if (code != ErrorCode.Ok)
            {
                calls.TryRemove(call.Tag, out _);
                call.Fail(TenureException.Last(code));
            }
            return call.Task;
        }

        internal TaskCompletionSource<T> Notice<T>() => new TaskCompletionSource<T>(continuations);

        /// <summary>It is kept until it is disposed of, so a collection never releases an object.</summary>
        internal Owned Own(ulong handle) => objects[handle] = new Owned(this, handle);

        internal void Forget(ulong handle) => objects.TryRemove(handle, out _);

        /// <summary>No event will come any more.</summary>
        internal void End()
        {
            foreach (var owned in objects.Values)
            {
                owned.Dispose();
            }
        }

        /// <summary>Reads an event, and gives what ends its task. Only that may run the game's code.</summary>
        internal Action? Receive(in Native.Event polled)
        {
            if (polled.Kind == Native.EventKind.Done && calls.TryRemove(polled.Tag, out var call))
            {
                return call.Ending(this, polled);
            }
            if (objects.TryGetValue(polled.Object, out var owned))
            {
                var notice = polled;
                return () => owned.Hear(notice);
            }
            return null;
        }

        internal sealed class Call<T> : TaskCompletionSource<T>, ICall
        {
            private readonly ValueOf<T> valueOf;

            internal Call(ulong tag, ValueOf<T> valueOf, TaskCreationOptions options) : base(options) =>
                (Tag, this.valueOf) = (tag, valueOf);

            internal ulong Tag { get; }

            /// <summary>Runs before the game hears of a failure.</summary>
            internal Action? Failing { get; set; }

            internal void Fail(TenureException failure)
            {
                Failing?.Invoke();
                SetException(failure);
            }

            public Action Ending(Dispatcher dispatcher, in Native.Event done)
            {
                if (done.Code == ErrorCode.Ok)
                {
                    var value = valueOf(dispatcher, done);
                    return () => SetResult(value);
                }
                if (done.Code == ErrorCode.Cancelled)
                {
                    return SetCanceled;
                }
                var failure = TenureException.Of(done);
                return () => Fail(failure);
            }
        }
    }
}
