using Tenure.Tools;

await (args switch
{
    ["adapter", var timeout, .. var hosts] => Adapter.Serve(timeout, hosts),
    ["audit", var label, var hosts, .. var certificate] => AuditServer.Serve(label, hosts, certificate.FirstOrDefault()),
    ["test", var hosts] => LayerTests.Run(hosts),
    ["bench", "polled" or "pool", var hosts, var atOnce, var bytes] => Bench.Run(args[1] == "polled", hosts, atOnce, bytes),
    _ => throw new ArgumentException("usage: adapter SECONDS HOST..., audit LABEL HOSTS [TLS], test HOSTS, or bench polled|pool HOSTS AT_ONCE BYTES"),
});
