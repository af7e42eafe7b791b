#nullable enable
using System;
using System.Collections.Generic;
using System.Threading;

namespace Tenure
{
    /// <summary>
    /// For a game loop whose engine gives it no <see cref="SynchronizationContext"/>. Until this is disposed of, every
    /// await that begins on the thread that made it goes on inside <see cref="Client.Poll"/>, so that thread must not
    /// await or block between polls.
    /// </summary>
    public sealed class LoopContext : SynchronizationContext, IDisposable
    {
        private readonly SynchronizationContext? earlier = Current;
        private readonly Queue<(SendOrPostCallback Step, object? State)> due = new Queue<(SendOrPostCallback, object?)>();
        private bool disposed;

        /// <summary>Becomes the calling thread's context.</summary>
        public LoopContext() => SetSynchronizationContext(this);

        public override SynchronizationContext CreateCopy() => this;

        public override void Post(SendOrPostCallback d, object? state)
        {
            lock (due)
            {
                if (!disposed)
                {
                    due.Enqueue((d, state));
                    return;
                }
            }
            base.Post(d, state);
        }

        /// <summary>On the loop's thread. What is due goes on here, and all later awaits in the thread pool.</summary>
        public void Dispose()
        {
            lock (due)
            {
                disposed = true;
            }
            RunDue();
            SetSynchronizationContext(earlier);
        }

        /// <summary>Says whether anything was due. What that posts in turn waits, or it could hold up the frame.</summary>
        internal bool RunDue()
        {
            int count;
            lock (due)
            {
                count = due.Count;
            }
            for (int i = 0; i < count; i++)
            {
                (SendOrPostCallback Step, object? State) next;
                lock (due)
                {
                    // A step may have polled, and so run the others.
                    if (!due.TryDequeue(out next))
                    {
                        break;
                    }
                }
                next.Step(next.State);
            }
            return count > 0;
        }
    }
}
