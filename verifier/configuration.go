package main

import (
	"crypto/sha256"
	"regexp"
)

var (
	namePattern    = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)
	addressPattern = regexp.MustCompile(`^(?:[A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):([1-9][0-9]{0,4})$`)
)

type clientID struct{ member, number int }

type configuration struct {
	message                []byte
	hash, previousHash     hash
	epoch, shardCount      int
	memberNames            []string
	tlsAuthorities         [][]byte
	adminKeys, signingKeys memberKeys
	voters                 memberSet
	revokedClients         map[clientID]bool
	extension              *extension
}

type signedConfiguration struct {
	*configuration
	signatures memberSignatures
}

// configurationChain is indexed by epoch.
type configurationChain []*configuration

func (d *decoder) readClientID() clientID { return clientID{d.readU16(), d.readU32()} }

func (d *decoder) readAddress() string {
	address := d.readString()
	fields := addressPattern.FindStringSubmatch(address)
	require(fields != nil && parseDecimal(fields[1]) <= 65535, "address %.70q is not host:port", address)
	return address
}

func (d *decoder) readConfiguration() *configuration {
	start := d.remaining
	c := &configuration{epoch: d.readU32(), previousHash: d.readHash(), shardCount: d.readU16(), revokedClients: map[clientID]bool{}}
	hasExtension := c.shardCount&extensionFlag != 0
	c.shardCount &^= extensionFlag
	require(c.shardCount >= 1 && c.shardCount <= 1024, "shard_count %d is not in 1 to 1024", c.shardCount)
	namesAndKeys := map[any]bool{}
	requireUnique := func(value any) {
		require(!namesAndKeys[value], "name or key %v appears twice", value)
		namesAndKeys[value] = true
	}
	readName := func() string {
		name := d.readString()
		require(namePattern.MatchString(name), "name %.70q does not match %s", name, namePattern)
		requireUnique(name)
		return name
	}
	readAuthority := func() []byte { return d.readRaw(int(d.readUnsigned(4, 4096))) }
	c.adminKeys, c.signingKeys = memberKeys{}, memberKeys{}
	c.memberNames = readList(d, maximumMemberCount, func(d *decoder) string {
		name, adminKey, signingKey := readName(), d.readPublicKey(), d.readPublicKey()
		requireUnique(adminKey)
		requireUnique(signingKey)
		member := len(c.adminKeys)
		c.adminKeys[member], c.signingKeys[member] = adminKey, signingKey
		c.voters.add(member)
		c.tlsAuthorities = append(c.tlsAuthorities, readAuthority())
		addressCount := len(readList(d, anyCount, (*decoder).readAddress))
		require(addressCount == c.shardCount, "member %s has %d addresses, expected %d", name, addressCount, c.shardCount)
		return name
	})
	readList(d, 100, func(*decoder) string {
		name := readName()
		readAuthority()
		return name
	})
	for _, client := range readList(d, 65536, (*decoder).readClientID) {
		c.revokedClients[client] = true
	}
	if hasExtension {
		c.extension = d.readExtension()
		for _, member := range c.extension.retired.listMembers() {
			require(member < len(c.memberNames), "the retired member %d is not in the configuration", member)
			delete(c.adminKeys, member)
			delete(c.signingKeys, member)
			c.voters.remove(member)
		}
	}
	require(c.voters.countMembers() >= 4, "%d voters, expected at least 4", c.voters.countMembers())
	c.message = buildMessage(tagConfiguration, d.getBytesSince(start))
	require(len(c.message) <= 1<<20, "the configuration has %d bytes, expected at most 1 MiB", len(c.message))
	c.hash = sha256.Sum256(c.message)
	return c
}

func (d *decoder) readSignedConfiguration() signedConfiguration {
	return signedConfiguration{d.readConfiguration(), d.readMemberSignatures()}
}

func (chain configurationChain) getNewest() *configuration { return chain[len(chain)-1] }

func (chain configurationChain) getConfiguration(epoch int) *configuration {
	require(epoch < len(chain), "epoch %d is not in the configuration chain, which ends at epoch %d", epoch, len(chain)-1)
	return chain[epoch]
}

// addSuccessor returns a longer chain and leaves the receiver unchanged.
func (chain configurationChain) addSuccessor(next signedConfiguration) configurationChain {
	newest := chain.getNewest()
	require(next.epoch == newest.epoch+1 && next.previousHash == newest.hash,
		"the configuration of epoch %d does not follow that of epoch %d", next.epoch, newest.epoch)
	require(len(next.memberNames) >= len(newest.memberNames) && next.shardCount == newest.shardCount,
		"epoch %d drops a member number or changes shard_count", next.epoch)
	require(next.voters.intersect(newest.voters).countMembers() >= next.signingKeys.getQuorumSize(),
		"the continuing voters are no quorum of epoch %d", next.epoch)
	newest.adminKeys.verifyQuorum(next.message, next.signatures)
	return append(chain[:len(chain):len(chain)], next.configuration)
}

// mergeSuccessor is like addSuccessor, but also accepts a configuration that chain holds already.
func (chain configurationChain) mergeSuccessor(next signedConfiguration) configurationChain {
	if next.epoch >= len(chain) {
		return chain.addSuccessor(next)
	}
	require(next.hash == chain[next.epoch].hash, "two different configurations have epoch %d", next.epoch)
	return chain
}
