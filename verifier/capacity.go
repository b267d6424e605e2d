package main

import "sort"

// The bounds on the client sections of the state.
const (
	maximumProducersPerMember  = 1024
	maximumStreamsPerClient    = 128
	maximumRevocationsPerEpoch = 1024
)

// countStreams returns the number of producers of each client of member that has any.
func (s *shardState) countStreams(member int) map[clientID]int {
	counts := map[clientID]int{}
	for producer := range s.producers {
		if producer.client.member == member {
			counts[producer.client]++
		}
	}
	return counts
}

func (s *shardState) verifyCapacityForClient(member int) {
	clientCount := 0
	for client := range s.clientKeys {
		if client.member == member {
			clientCount++
		}
	}
	require(clientCount < maximumProducersPerMember, "member %d already has %d clients", member, clientCount)
}

func (s *shardState) verifyCapacityForProducer(client clientID) {
	streamQuota, streamCounts, producerCount := anyCount, s.countStreams(client.member), 0
	if s.ledgerVersion >= firstVersionWithStreamQuota {
		streamQuota = maximumStreamsPerClient
	}
	require(streamCounts[client] < streamQuota, "client %+v already has %d streams", client, streamCounts[client])
	for other, streamCount := range streamCounts {
		if _, isRegistered := s.clientKeys[other]; isRegistered {
			producerCount += min(streamCount, streamQuota)
		}
	}
	require(producerCount < maximumProducersPerMember, "member %d already has %d producers", client.member, producerCount)
}

// addRevocation also removes the producers of the clients that its member revoked longest ago.
func (s *shardState) addRevocation(client clientID, epoch int) {
	totalCount, epochCount := 0, 0
	for other, earlier := range s.revocations {
		if other.member == client.member {
			totalCount++
			if earlier.epoch == epoch {
				epochCount++
			}
		}
	}
	require(epochCount < maximumRevocationsPerEpoch, "member %d already has %d revocations in epoch %d", client.member, epochCount, epoch)
	s.revocations[client] = revocation{epoch, totalCount}

	streamCounts := s.countStreams(client.member)
	var newestFirst []clientID
	for other := range streamCounts {
		if _, isRevoked := s.revocations[other]; isRevoked {
			newestFirst = append(newestFirst, other)
		}
	}
	sort.Slice(newestFirst, func(i, j int) bool { return s.revocations[newestFirst[i]].index > s.revocations[newestFirst[j]].index })
	isRemoved, laterCount := map[clientID]bool{}, 0
	for _, other := range newestFirst {
		isRemoved[other] = laterCount >= maximumProducersPerMember
		laterCount += streamCounts[other]
	}
	for producer := range s.producers {
		if isRemoved[producer.client] {
			delete(s.producers, producer)
		}
	}
}
