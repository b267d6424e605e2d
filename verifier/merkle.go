package main

func hashLeaf(leaf []byte) hash { return computeHash([]byte{0}, leaf) }

func hashChildren(left, right hash) hash { return computeHash([]byte{1}, left[:], right[:]) }

// verifyInclusion implements RFC 9162, section 2.1.3.2.
func verifyInclusion(leafHash hash, index, treeSize uint64, proof []hash, root hash) {
	require(index < treeSize, "index %d is not below tree_size %d", index, treeSize)
	nodeIndex, lastIndex, nodeHash := index, treeSize-1, leafHash
	for _, sibling := range proof {
		require(lastIndex != 0, "the proof of index %d is too long", index)
		if nodeIndex&1 == 1 || nodeIndex == lastIndex {
			nodeHash = hashChildren(sibling, nodeHash)
			for nodeIndex&1 == 0 && nodeIndex != 0 {
				nodeIndex, lastIndex = nodeIndex>>1, lastIndex>>1
			}
		} else {
			nodeHash = hashChildren(nodeHash, sibling)
		}
		nodeIndex, lastIndex = nodeIndex>>1, lastIndex>>1
	}
	require(lastIndex == 0 && nodeHash == root, "the proof of index %d does not lead to tree_root", index)
}

// merkleTree holds the roots of the maximal complete subtrees, from left to right.
type merkleTree struct {
	size     uint64
	frontier []hash
}

func (tree *merkleTree) appendLeaf(nodeHash hash) {
	for carry := tree.size; carry&1 == 1; carry >>= 1 {
		last := len(tree.frontier) - 1
		nodeHash, tree.frontier = hashChildren(tree.frontier[last], nodeHash), tree.frontier[:last]
	}
	tree.frontier = append(tree.frontier, nodeHash)
	tree.size++
}

func (tree *merkleTree) computeRoot() hash {
	if tree.size == 0 {
		return computeHash()
	}
	root := tree.frontier[len(tree.frontier)-1]
	for index := len(tree.frontier) - 2; index >= 0; index-- {
		root = hashChildren(tree.frontier[index], root)
	}
	return root
}
