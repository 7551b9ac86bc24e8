# The cluster read healthy while a follower was cut off from its clients

- **Case:** `recovery-cut-off-follower-reads-healthy`, from a lead of the independent test of the operator's tools, run by a model.
- **Symptom:** A follower had no link to the controllers, to the other api node or to the gateway, and `cluster status` listed no problem. No alert covered it, although that member could not have served them as the leader.
- **Cause:** A node counted as reachable if any member had its heartbeats, and a member if the answering api node reached it.
- **Fix:** Status names each member that lacks the heartbeats of a node which another member has, and `AmpgrantStoreLinkDown` fires for it.
- **Tests:** `TestClusterViewNamesTheRunningNodesThatAMemberLacks`, `TestClusterStatusNamesAStoreThatIsCutOffFromOtherNodes`, and the last of `deploy/prometheus/alerts_test.yml`.
- **Cost:** Members send their lists every 500 ms, so a node that starts or stops can be named that way for a moment.
- **Rejected:** Waiting some seconds before naming a link. A rolling restart would go on past a member that has started behind a firewall.

`ampgrant_store_healthy_members` still counts such a member, because it votes. `ampgrant_store_node_up` shows each link.
