package document

// AppendCanonical appends the canonical form of a validated JSON value; see ComputeRevisionID.
func AppendCanonical(dst, value []byte) []byte {
	return new(canonicalizer).appendCanonical(dst, value)
}
