package chain

// merkleTree is a binary tree of SHA-256 hashes, by level, with the leaves first. A node
// without a neighbour moves up unchanged, which gives the shape of RFC 6962:
//
//	leaf = SHA-256(0x00 | data)
//	node = SHA-256(0x01 | left | right)
type merkleTree [][]Hash

const leafPrefix, nodePrefix = 0, 1

// newMerkleTree needs at least one leaf.
func newMerkleTree(leaves []Hash) merkleTree {
	tree := merkleTree{leaves}
	for level := leaves; len(level) > 1; level = tree[len(tree)-1] {
		above := make([]Hash, 0, (len(level)+1)/2)
		for i := 0; i+1 < len(level); i += 2 {
			above = append(above, merkleNode(level[i], level[i+1]))
		}
		if len(level)%2 == 1 {
			above = append(above, level[len(level)-1])
		}
		tree = append(tree, above)
	}
	return tree
}

func merkleNode(left, right Hash) Hash {
	b := [1 + 2*len(Hash{})]byte{nodePrefix}
	copy(b[1:], left[:])
	copy(b[1+len(left):], right[:])
	return Sum(b[:])
}

func (t merkleTree) root() Hash { return t[len(t)-1][0] }

// path returns the neighbours on the way from a leaf to the root.
func (t merkleTree) path(index int) (path []Hash) {
	for _, level := range t {
		if index^1 < len(level) {
			path = append(path, level[index^1])
		}
		index /= 2
	}
	return path
}

// climb returns the root to which a path leads from one of so many leaves, or false if the path has the wrong length.
func climb(leaf Hash, index, leaves int, path []Hash) (root Hash, ok bool) {
	root = leaf
	for ; leaves > 1; index, leaves = index/2, (leaves+1)/2 {
		switch {
		case index^1 >= leaves:
		case len(path) == 0:
			return Hash{}, false
		case index%2 == 0:
			root, path = merkleNode(root, path[0]), path[1:]
		default:
			root, path = merkleNode(path[0], root), path[1:]
		}
	}
	return root, len(path) == 0
}
