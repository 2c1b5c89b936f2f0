package routing

import (
	"slices"
	"strings"
)

// Access holds the grants of a credential in one database. Read and Write need not be sorted.
type Access struct {
	Name              string
	ReadAll, WriteAll bool
	Read, Write       []string
	// CanAssign is the assign grant: a hub copies this sender's assignments if one of them is final.
	CanAssign bool
}

// LimitAccess returns the grants for a pending record that forwarder attributes to client, whose credential does not
// list that forwarder. The name contains a slash, so it equals no author.
func LimitAccess(client, forwarder Access) Access {
	return Access{
		Name:     forwarder.Name + "/" + client.getAuthor(),
		ReadAll:  client.ReadAll && forwarder.ReadAll,
		WriteAll: client.WriteAll && forwarder.WriteAll,
		Read:     intersectGrants(slices.Concat(client.Read, forwarder.Read), client.mayRead, forwarder.mayRead),
		Write:    intersectGrants(slices.Concat(client.Write, forwarder.Write), client.mayWrite, forwarder.mayWrite),
	}
}

// GetClientName returns the client of a name from LimitAccess, and any other name unchanged.
func GetClientName(name string) string { return name[strings.LastIndexByte(name, '/')+1:] }

// restoreCreator undoes the renaming by LimitAccess if the creator's rights expose no stored content to the forwarder:
// push moves nothing, and brings the document or supersedes every live leaf of one that has never moved. A move would
// also apply to the same creation on another server, whose content the forwarder has never had.
func (a Access) restoreCreator(stored State, push Push) Access {
	if client := GetClientName(a.Name); client != "" && !push.hasMove(stored) && (!stored.IsAssigned() || stored.Current().Number == 0 && push.HasEveryEdit) {
		a.Name = client
	}
	return a
}

// hasMove reports whether p has or requests a move that follows the creation of stored, or its own.
func (p Push) hasMove(stored State) bool {
	if p.Kind == KindStock {
		return stored.IsAssigned() && len(inferRequests(stored, p)) > 0
	}
	return p.State.getLatest().Number > 0
}

// intersectGrants reuses the storage of candidates.
func intersectGrants(candidates []string, isInFirst, isInSecond func(string) bool) []string {
	slices.Sort(candidates)
	return slices.DeleteFunc(slices.Compact(candidates), func(channel string) bool { return !isInFirst(channel) || !isInSecond(channel) })
}

func (a Access) isFull() bool { return a.ReadAll && a.WriteAll }

// getAuthor returns the Assignment.Author of the requests of a.
func (a Access) getAuthor() string {
	if a.isFull() {
		return ""
	}
	return a.Name
}

func (a Access) mayRead(channel string) bool { return a.ReadAll || slices.Contains(a.Read, channel) }

func (a Access) mayWrite(channel string) bool { return a.WriteAll || slices.Contains(a.Write, channel) }

func (a Access) mayReadAny(channels []string) bool {
	return a.ReadAll || slices.ContainsFunc(channels, a.mayRead)
}

func (a Access) mayWriteAny(channels []string) bool {
	return a.WriteAll || slices.ContainsFunc(channels, a.mayWrite)
}

func (a Access) mayWriteEach(channels []string) bool {
	return !slices.ContainsFunc(channels, func(channel string) bool { return !a.mayWrite(channel) })
}

// IsHolder reports whether a reads one of channels and writes one. Only full access holds an empty list.
func (a Access) IsHolder(channels []string) bool {
	return a.mayReadAny(channels) && a.mayWriteAny(channels)
}

func (a Access) isAuthor(assignment Assignment) bool {
	return assignment.Author != "" && assignment.Author == a.Name
}

// MayEdit reports whether a may add revisions to a document with the state s: it writes every channel,
// holds the history, or has created the document and still writes one of its channels.
func (a Access) MayEdit(s State) bool {
	return a.WriteAll || a.mayWriteAny(s.History) && a.isReaderOrCreator(s)
}

func (a Access) isReaderOrCreator(s State) bool {
	return a.mayReadAny(s.History) || slices.ContainsFunc(s.listCreations(), func(creation Assignment) bool {
		return a.isAuthor(creation) || creation.Author != "" && GetClientName(creation.Author) == a.Name
	})
}

// selectOwnChannel returns the first channel of Write that a also reads, or else its first. Write must not be empty.
func (a Access) selectOwnChannel() string {
	return a.Write[max(0, slices.IndexFunc(a.Write, a.mayRead))]
}

func (a Access) mayCreate(channels []string) bool {
	return a.mayWriteAny(channels) && a.mayWriteEach(channels)
}

// mayWriteTarget needs no grant for a channel of history, so that a holder can return a document to a former one.
func (a Access) mayWriteTarget(move Assignment, history []string) bool {
	return a.mayWriteEach(subtractChannels(subtractChannels(move.Channels, move.Source), history))
}

func (a Access) mayMove(move Assignment, history []string) bool {
	return a.IsHolder(move.Source) && a.mayWriteTarget(move, history)
}
