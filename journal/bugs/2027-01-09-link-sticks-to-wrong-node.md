# A connection to the wrong node was kept for good

**Found by** the independent check of replication and storage at 41c8fb7b.

**How it showed.** Nodes restarted with each other's IP addresses while DNS was out of date for 3 s. Minutes later a node, or the whole cluster, still had no leader.

**Cause.** Only the dialer said who it was. The wrong node acknowledged every frame and then dropped it, so the connection looked sound.

**Fix.** Both ends name the acceptor: the dialer by the address that it dialed, and the acceptor by the one that it advertises. Until the names agree, any other connection is preferred, and after 2 s the dialer dials again.
The name is in a field that earlier releases ignore, because a node that has missed an upgrade must still hear of it. Refusing such a connection at once would also have broken `--join` lists that name a seed by another name than it advertises.

**Test.** `TestAConnectionToTheWrongNodeIsReplaced` in `internal/transport/tcp`. `TestANodeWithoutIntroductionsIsAnswered` guards the upgrade.

**Cost.** A connection to a seed under another name, or to a node of an earlier release, is dialed anew every 2 s while it is in use. A node of another cluster that advertises the very same address is not told apart.

**A regression.** The first fix cut such a connection after 2 s, so a frame that took longer never arrived, such as a page of the catalog from a seed under another name. The tests hid that, because their nodes had been made to advertise the proxies in front of them, which an independent review judged looser.
The dialer now replaces the connection before its next frame, once all that it has sent has arrived and no frame is arriving. That delays a frame by up to half a second. The tests with proxies run under both names, and `TestAnAliasIsNotReplacedWhileAFrameArrives` covers the other direction.
