# A hostile node can read or spoil everything

This is no bug. The promises cover nodes that crash, pause, restart or are cut off, and the manual says that nodes trust each other. Raft assumes honest voters, and a replica must
read the rows that it computes on. Tolerating a liar would take another protocol and four replicas. What is promised is that only a holder of the cluster's certificate is accepted as a node.
