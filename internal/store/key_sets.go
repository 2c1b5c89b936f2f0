package store

// keySets is a secondary index in memory: the set of keys in each group. The zero value is empty.
type keySets[Group, Key comparable] map[Group]map[Key]struct{}

func (s *keySets[Group, Key]) add(group Group, key Key) {
	if *s == nil {
		*s = make(keySets[Group, Key])
	}
	if (*s)[group] == nil {
		(*s)[group] = make(map[Key]struct{})
	}
	(*s)[group][key] = struct{}{}
}

func (s *keySets[Group, Key]) remove(group Group, key Key) {
	delete((*s)[group], key)
	if len((*s)[group]) == 0 {
		delete(*s, group)
	}
}
