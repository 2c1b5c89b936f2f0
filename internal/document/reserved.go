package document

import "bytes"

// FindReservedMember returns the name of a member that Parse, which accepts data, leaves out of the body, or "".
func FindReservedMember(data []byte) (name string) {
	_ = visitMembers(bytes.TrimSpace(data), "Document", func(quotedName, value []byte, _ bool) error {
		if inBody, _ := new(rawMembers).capture(unquoteString(quotedName), value); !inBody {
			name = string(unquoteString(quotedName))
		}
		return nil
	})
	return name
}
