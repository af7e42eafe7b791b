#nullable enable
using System;

namespace Tenure
{
    public sealed class Options
    {
        /// <param name="hosts">Three or more hosts of one cluster, as "host:port,host:port,[::1]:port".</param>
        public Options(string hosts) => Hosts = hosts;

        public string Hosts { get; }

        /// <summary>
        /// The group's id, as <c>tenure status</c> shows it. Without TLS it is required beyond loopback, here or in the
        /// environment's <c>TENURE_GROUP</c>.
        /// </summary>
        public string? Group { get; set; }

        /// <summary>Shown to claimants that find this client's objects owned; 256 bytes at most.</summary>
        public string? Label { get; set; }

        /// <summary>Turns mutual TLS on: the file from <c>tenure certs game-server</c>, or a secret's folder.</summary>
        public string? TlsFile { get; set; }

        /// <summary>How long a call is repeated, beside any wait for an owner.</summary>
        public TimeSpan Timeout { get; set; } = TimeSpan.FromSeconds(15);

        /// <summary>
        /// For a game loop: tasks end only inside <see cref="Client.Poll"/>, on its thread, which needs its engine's
        /// synchronization context or a <see cref="LoopContext"/>. Otherwise they end on the thread pool, and nobody polls.
        /// </summary>
        public bool Polled { get; set; }
    }
}
