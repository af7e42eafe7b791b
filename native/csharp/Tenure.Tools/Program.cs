using Tenure.Tools;

await (args switch
{
    ["adapter", var timeout, .. var hosts] => Adapter.Serve(timeout, hosts),
    ["test", var hosts] => LayerTests.Run(hosts),
    ["bench", "polled" or "pool", var hosts, var atOnce, var bytes] => Bench.Run(args[1] == "polled", hosts, atOnce, bytes),
    _ => throw new ArgumentException("usage: adapter SECONDS HOST..., test HOSTS, or bench polled|pool HOSTS AT_ONCE BYTES"),
});
