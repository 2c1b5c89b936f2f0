package history

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// Violation is one broken promise.
type Violation struct {
	Rule     string
	Document string
	Message  string
}

// Report is the result of Check.
type Report struct {
	Violations []Violation
	// Counts show what the run exercised.
	Counts map[string]int
}

// Keys of Report.Counts that tests require.
const (
	CountAcknowledgedWrites = "acknowledged writes"
	CountReplicatedWrites   = "writes confirmed on two hubs"
	CountRefusedStaleWrites = "writes refused with 409"
	CountConflictReads      = "reads with a conflict"
	CountPrunedReads        = "reads with a pruned path"
	CountAttachments        = "attachment downloads verified"
	CountDrops              = "drops observed"
	CountFormerHolderReads  = "reads of a reassigned document outside its new channels"
	CountHeldReassignments  = "reassignments that held against a conflict"
)

// String lists the counts, and the first violations of each rule.
func (r *Report) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%9d %s\n", r.Counts[name], name)
	}
	fmt.Fprintf(&text, "%9d violations\n", len(r.Violations))
	countByRule := map[string]int{}
	for _, violation := range r.Violations {
		countByRule[violation.Rule]++
		if countByRule[violation.Rule] <= 8 {
			fmt.Fprintf(&text, "%s: %s: %.600s\n", violation.Rule, violation.Document, violation.Message)
		}
	}
	return text.String()
}

type checker struct {
	record      *Record
	report      *Report
	nodes       map[string]Node
	credentials map[string]Credential
	syncs       []*Operation // successful, and concurrent with no disk loss
}

// documentChecker checks the operations on one document. Documents are independent.
type documentChecker struct {
	*checker
	id         string
	operations []*Operation // in order of Start
	graph      *graph
	onlyMove   *revision               // see findOnlyMove; nil if a reassignment need not hold
	shown      map[*Operation]frontier // what each reply proves that its node holds
}

// Check tests record against every promise.
func Check(record *Record) *Report {
	c := &checker{
		record: record, report: &Report{Counts: map[string]int{"disk losses": len(record.DiskLosses), "faults": len(record.Faults)}},
		nodes: map[string]Node{}, credentials: map[string]Credential{},
	}
	for _, node := range record.Nodes {
		c.nodes[node.Name] = node
	}
	for _, credential := range record.Credentials {
		c.credentials[credential.Name] = credential
	}
	operations := make([]*Operation, len(record.Operations))
	for index := range operations {
		operations[index] = &record.Operations[index]
	}
	slices.SortStableFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	byDocument, revocationTimes := map[string][]*Operation{}, map[string]Time{}
	for _, operation := range operations {
		c.checkStatus(operation, revocationTimes)
		if operation.Document != "" {
			byDocument[operation.Document] = append(byDocument[operation.Document], operation)
		} else if operation.Kind == KindSync && operation.IsSuccessful() && !c.overlapsDiskLoss(operation, "") {
			c.syncs = append(c.syncs, operation)
		}
	}
	c.report.Counts["successful syncs"] = len(c.syncs)
	for _, id := range slices.Sorted(maps.Keys(byDocument)) {
		d := &documentChecker{checker: c, id: id, operations: byDocument[id], shown: map[*Operation]frontier{}}
		d.graph = buildGraph(d.operations, d.listShownIDs())
		d.onlyMove = d.graph.findOnlyMove()
		d.checkReplies()
		d.checkOrder()
		d.checkFinalState()
	}
	return c.report
}

func (c *checker) reportViolation(rule string, operation *Operation, format string, arguments ...any) {
	c.report.Violations = append(c.report.Violations, Violation{rule, operation.Document, fmt.Sprintf("%s on %s %s at %v-%v, status %d: %s",
		operation.Kind, operation.Node, operation.Credential, operation.Start, operation.End, operation.Status, fmt.Sprintf(format, arguments...))})
}

// overlapsDiskLoss considers the losses of nodeName, or of every node if it is empty.
func (c *checker) overlapsDiskLoss(operation *Operation, nodeName string) bool {
	return slices.ContainsFunc(c.record.DiskLosses, func(loss DiskLoss) bool {
		return (nodeName == "" || loss.Node == nodeName) && operation.Start <= loss.End && loss.Start <= operation.End
	})
}

// checkStatus applies the rules that need no edit graph.
func (c *checker) checkStatus(operation *Operation, revocationTimes map[string]Time) {
	c.report.Counts["operations"]++
	revocationTime, isRevoked := revocationTimes[operation.Credential]
	switch status := operation.Status; {
	case operation.Kind == KindRevoke:
		revocationTimes[operation.Credential] = operation.End
	case operation.Kind == KindAlarm:
		c.reportViolation("alarm", operation, "%s", operation.Error)
	case operation.Kind == KindSync || operation.Kind == KindRefusal:
	case status == 0 || status == http.StatusServiceUnavailable:
		c.report.Counts["requests with no reply or 503"]++
	case isRevoked && revocationTime < operation.Start:
		c.report.Counts["replies to a revoked credential"]++
		if status != http.StatusUnauthorized {
			c.reportViolation("revoked credential accepted", operation, "revoked at %v", revocationTime)
		}
	case status == http.StatusConflict:
		c.report.Counts[CountRefusedStaleWrites]++
	case status == http.StatusInsufficientStorage && operation.Edits != nil:
		c.report.Counts["writes refused with 507"]++
	case status == http.StatusForbidden && operation.Credential != "":
		c.report.Counts["device writes refused with 403"]++
	case !operation.IsSuccessful() && status != http.StatusNotFound:
		c.reportViolation("unexpected status", operation, "%s", operation.Error)
	}
}

func (d *documentChecker) listShownIDs() map[string]bool {
	ids := map[string]bool{}
	for _, operation := range d.operations {
		ids[operation.Revision] = true
		for _, index := range operation.Leaves {
			ids[d.record.Leaves[index].Revision] = true
		}
	}
	return ids
}

// isObservation reports whether operation's reply lists all leaves that its caller can see.
func isObservation(operation *Operation) bool {
	switch operation.Kind {
	case KindRead, KindFeedRow:
		return operation.IsSuccessful() || operation.Status == http.StatusNotFound
	case KindReadWinner:
		return operation.IsSuccessful()
	}
	return false
}
