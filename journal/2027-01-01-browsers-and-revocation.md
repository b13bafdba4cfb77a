# Browsers, revoked tokens and the peer port

Date: 2027-01-01
Status: current

A review showed three holes with scripts: a node without credentials answered under any `Host`, a script inside a BPMN file ran on the
console's origin, and a long poll got jobs after its token was revoked. The options below were weighed on paper.

**Host names.** A node without credentials now answers under IP addresses, `localhost`, its own names and `--allowed-hosts`. For `--insecure` we
considered refusing unknown names only to browsers, which send `Origin` or `Sec-Fetch-Site`. But over plain HTTP a browser's GET has neither, and
the console behind a load balancer looks exactly like a rebinding page. So `--insecure` answers under any name unless it is given a list.

**Scripts.** Every HTTP answer gets a sandboxing Content-Security-Policy, and the console replaces it with its own. Setting it on the XML routes
alone would have left the next such route open.

**Revocation.** Only gRPC streams were watched. Now every call is, from its first second on, so short calls cost one timer. An HTTP answer to a
lapsed credential is withheld with 504, because 401 promises that nothing was stored. We found a second way to outlive a revocation: one malformed
line in the file of tokens, or its removal, kept all its earlier contents valid.

**The peer port.** A plain limit on connections would let a silent stranger keep nodes out. The oldest unfinished handshake is closed instead.

**Go.** `go.mod` names 1.26.12, the latest patch of 1.26. Go 1.27.5 builds the project, but its `encoding/json` behaves differently: an error about a
key no longer names the field, and `millrace journal` prints a stray `null`. Two tests show that, and we did not look for differences that no test
shows. The vulnerability database could not be reached, so **govulncheck was not run again.**

**Not done.** A link between nodes outlives its certificate, and a key that an OIDC issuer withdraws stays valid until the next fetch.
[Security](../docs/security.md) says both.
