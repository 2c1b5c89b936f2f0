package routing

import "slices"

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
		Name:     forwarder.Name + "/" + client.Name,
		ReadAll:  client.ReadAll && forwarder.ReadAll,
		WriteAll: client.WriteAll && forwarder.WriteAll,
		Read:     intersectGrants(slices.Concat(client.Read, forwarder.Read), client.mayRead, forwarder.mayRead),
		Write:    intersectGrants(slices.Concat(client.Write, forwarder.Write), client.mayWrite, forwarder.mayWrite),
	}
}

// intersectGrants reuses the storage of candidates.
func intersectGrants(candidates []string, isInFirst, isInSecond func(string) bool) []string {
	slices.Sort(candidates)
	return slices.DeleteFunc(slices.Compact(candidates), func(channel string) bool { return !isInFirst(channel) || !isInSecond(channel) })
}

func (a Access) isFull() bool { return a.ReadAll && a.WriteAll }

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
	return a.WriteAll || a.mayWriteAny(s.History) && (a.mayReadAny(s.History) || slices.ContainsFunc(s.listCreations(), a.isAuthor))
}

func (a Access) mayCreate(channels []string) bool {
	return a.mayWriteAny(channels) && a.mayWriteEach(channels)
}

func (a Access) mayWriteTarget(move Assignment) bool {
	return a.mayWriteEach(subtractChannels(move.Channels, move.Source))
}

func (a Access) mayMove(move Assignment) bool {
	return a.IsHolder(move.Source) && a.mayWriteTarget(move)
}
