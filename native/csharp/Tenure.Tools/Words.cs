using System.Text.RegularExpressions;

namespace Tenure.Tools;

/// <summary>The words that the conformance suite and the audit share.</summary>
internal static class Words
{
    /// <summary>As the protocol spells it: STALE_EPOCH.</summary>
    internal static string Name(Enum constant) => Regex.Replace(constant.ToString(), "(?<=.)[A-Z]", "_$0").ToUpperInvariant();

    internal static Claim Claim(string mode, bool create)
    {
        var claim = mode switch { "wait" => Tenure.Claim.Wait, "take" => Tenure.Claim.Take, _ => Tenure.Claim.Fail };
        return create ? claim.OrCreate() : claim;
    }
}
