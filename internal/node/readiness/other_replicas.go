package readiness

// A replica of a shard has one source, the replica of the other region. If both are incomplete, a hub from which the shard
// has moved may hold what they lack, as after the restore of backups that precede the move.

// AwaitOtherReplicas asks for OtherReplicasUploaded as soon as it is true.
type AwaitOtherReplicas struct{}

func (AwaitOtherReplicas) isAction() {}

// OtherReplicasUploaded reports that each hub besides the source has either no replica of the shard, or has uploaded it.
type OtherReplicasUploaded struct{}

func (OtherReplicasUploaded) apply(m *Machine) { m.otherReplicas.hasEnded = true }

type otherReplicaWait struct{ hasStarted, hasEnded bool }

func (m *Machine) needsOtherReplicas() bool {
	return m.config.IsShardReplica && m.phase == phaseRecovering && !m.HasCompleteSource() && !m.otherReplicas.hasEnded
}

func (m *Machine) awaitOtherReplicas() {
	if !m.otherReplicas.hasStarted {
		m.otherReplicas.hasStarted = true
		m.addAction(AwaitOtherReplicas{})
	}
}
